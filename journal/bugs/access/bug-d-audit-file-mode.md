# D: audit files got the umask's mode

**How it showed.** Every user of the machine could read the audit log, while the data files were private.

**The cause.** They were created with the default mode.

**The fix.** New files have mode 600, and a new folder 700. What exists is left as the operator has it.

**The test.** `test_only_its_owner_can_read_the_audit_log` in `tests/test_strangers_and_audit.py`.

**The cost.** A log shipper must run as the node's user.

# A purged attachment came back in a forward, or after its message had changed

**How it showed.** An attachment was purged alone. It returned in a forward of its message, and in another custodian's copy once the stored message had been slip-sheeted, deleted or moved.

**Found by** a model that tested the cures for privilege.

**Cause.** The import looked for the message's other forms by a search, which shows only current versions, and only for the outermost message.

**Fix.** [The forms of a message](../../forms-of-a-message.md) are now found by the node, in every version.

**Test.** `test_what_was_purged_of_one_form_comes_back_in_no_other`.

**Cost.** Up to three more rounds for a batch with attachments, in a scope that has had an attachment purged.

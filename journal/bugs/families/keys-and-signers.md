# Keys and signers that come back

**Invariant.** A key that was revoked, replaced or retired stays so, whichever disk, configuration or archive returns.

## Attempts

1. Each node believed its own `node.toml`, so an old copy [revived a replaced root key](../access/bug-added-node-revives-a-replaced-key.md). Asking the other nodes failed on one stale word.
   [The log now owns those hashes](../../root-keys-in-the-log.md).
2. A force could lose a revocation, and [failed open](../log-and-replicas/bug-a-force-fails-open.md). Keys, purges and drops are now suspended until an operator confirms them.
3. A restore [inherited signing keys](../archives-and-purges/bug-c6-inherited-keys.md) without their ends, and each missing fact got a signature of its own. Now [one signature covers a whole archive](../../signed-archives.md),
   which also records [what was dropped](../../dropped-in-archives.md).

## Open

[The known issues](../../../README.md#known-issues) name the backups and receipts that don't verify with a list of signers from after a restored collection's drop.

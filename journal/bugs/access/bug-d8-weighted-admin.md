# D8: An admin with a weight was no admin of the cluster

**How it showed.** An admin of all collections who had a `weight` was refused when revoking a key.

**Cause.** The whole grant was compared with that of the root key, and the weight is part of a grant.

**Fix.** Only the role, the collections, the filter and the scopes are looked at.

**Test.** `an_admin_of_all_collections_revokes_keys_whatever_its_weight`. **Cost.** None.

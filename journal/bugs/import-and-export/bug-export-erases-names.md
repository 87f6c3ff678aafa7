# Importing an unedited export erased the names of recipients

**How it showed.** After `import --replace` of an export with `to`, `to_as_written` was gone.

**Found by** a model that tested clients and connectors.

**Cause.** A column of addresses counts as a column for their names too, so that a new address clears the old name. An export has bare addresses.

**Fix.** Addresses that are as their document has them keep its names.

**Test.** `test_addresses_keep_their_names_until_they_change`.

**Cost.** One search for each 1,000 such records.

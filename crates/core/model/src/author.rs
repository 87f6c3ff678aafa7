//! Who made a write, and when.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Date;

/// What the node that took a write knew of its request. No digest covers it, so a write that is sent again is still
/// the same write. A purge leaves it, as it leaves the write's number and ids.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Author {
    /// By that node's clock. Only the writes' numbers give their order.
    pub at: Date,
    /// The name of the API key, or of the person who signed in. A cluster without keys has none.
    pub by: Option<Arc<str>>,
    /// The person behind a shared key, as its holder named them. For a person who signed in, the name that the
    /// identity provider gave.
    pub user: Option<Arc<str>>,
}

//! The second snapshot in a receipt.

use serde::{Deserialize, Serialize};
use tideline_model::{AccessFilter, Hiding, Result, Snapshot, Syntax};
use utoipa::ToSchema;

use crate::json::object;
use crate::{FilterBody, parse};

/// Says that the answer leaves out the documents which `filter` hid at a second, later snapshot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct HiddenBody {
    #[schema(value_type = u64)]
    pub as_of: Snapshot,
    /// The collection's hash chain at that snapshot, masked.
    pub history: String,
    /// The caller's filter, as a string of JSON.
    pub filter: String,
}
object!(HiddenBody);

impl From<Hiding> for HiddenBody {
    fn from(Hiding { as_of, history, filter }: Hiding) -> Self {
        let filter = serde_json::to_string(&FilterBody::from(filter.filter()))
            .expect("a filter has only strings for keys");
        Self { as_of, history: history.to_string(), filter }
    }
}

impl HiddenBody {
    pub fn hiding(&self) -> Result<Hiding> {
        let filter = parse::<FilterBody>(self.filter.as_bytes())?
            .into_filter("receipt.hidden.filter", Syntax::Tideline)?;
        Ok(Hiding { as_of: self.as_of, history: self.history.parse()?, filter: AccessFilter::new(filter)? })
    }

    /// The field that a receipt's signature covers.
    pub(crate) fn signed_field(&self) -> String {
        format!("hidden={} {} {}", self.as_of, self.history, self.filter)
    }
}

//! Moves the defaults of the OpenAPI description into its prose.
//!
//! Generators such as openapi-typescript take a property that has a `default` for one that is always present. A
//! client would then have to give every optional field of a request.

use serde_json::{Value, json};
use utoipa::openapi::OpenApi;

pub fn in_words(description: &OpenApi) -> Value {
    let mut description = json!(description);
    move_defaults(&mut description["components"]["schemas"]);
    description
}

fn move_defaults(schema: &mut Value) {
    let properties = schema.get_mut("properties").and_then(Value::as_object_mut);
    for property in properties.into_iter().flat_map(|it| it.values_mut()).filter_map(Value::as_object_mut) {
        // That a flag is off, or a list is empty, goes without saying.
        if let Some(default @ (Value::Number(_) | Value::String(_))) = property.remove("default") {
            let said = property.get("description").and_then(Value::as_str).unwrap_or_default();
            property
                .insert("description".into(), format!("{said} Defaults to {default}.").trim_start().into());
        }
    }
    match schema {
        Value::Object(fields) => fields.values_mut().for_each(move_defaults),
        Value::Array(items) => items.iter_mut().for_each(move_defaults),
        _ => {}
    }
}

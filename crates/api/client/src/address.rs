//! Builds a request's URL so that no proxy can take it for another's.
//!
//! A proxy may decode a path, merge its slashes, resolve its dots or cut it at a `;`, but it leaves the query alone.

use reqwest::Url;
use tideline_model::{Error, Result};

/// The URL of the route with these segments. A free-form name goes into the query, unless it is plain.
pub(crate) fn url_of(node: &Url, segments: &[&str]) -> Result<Url> {
    let free_form = match *segments {
        ["v1", "grants", group] => Some(("group", group)),
        ["v1", "collections", _, "holds", label] => Some(("label", label)),
        ["v1", "searches", request_id] => Some(("request_id", request_id)),
        _ => None,
    };
    let is_plain =
        |name: &str| name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_-".contains(&byte));
    let in_query = free_form.filter(|(_, name)| !is_plain(name));
    let segments = &segments[..segments.len() - usize::from(in_query.is_some())];
    if let Some(name) = segments.iter().find(|name| !survives_in_path(name)) {
        return Err(Error::invalid(format!("name: {name:?} is empty, or has what a URL gives a meaning to")));
    }
    let mut url = node.clone();
    url.path_segments_mut().expect("a URL with a host has a path").pop_if_empty().extend(segments);
    if let Some((parameter, name)) = in_query {
        url.query_pairs_mut().append_pair(parameter, name);
    }
    Ok(url)
}

/// The name of any collection or key does.
fn survives_in_path(name: &str) -> bool {
    !matches!(name, "" | "." | "..") && !name.contains(|c: char| c.is_control() || "/\\%;?#".contains(c))
}

//! Checks each search, rerun and fetch against the reference. The reference applies each write
//! atomically and only once, so this also catches a write that only some shards show, and an old
//! snapshot that has changed.

use tideline_api::{DocumentBody, HitBody, Receipt, SearchRequest, SearchResponse};
use tideline_model::{Answer, DocId, Document, Hit, RankKey, Search, Snapshot, TokenRule, highlights};

use super::expected::ExpectedCollection;
use super::{Breach, Verdict};
use crate::record::Exchange;

/// A read must be at the snapshot that it asked for. If it asked for none, it must see every write
/// that was acknowledged before it was sent.
pub fn judge_snapshot(
    exchange: &Exchange,
    asked: Option<Snapshot>,
    read: Snapshot,
    collection: &ExpectedCollection,
) -> Verdict {
    let floor = collection.acknowledged.highest_before(exchange.sent_us);
    match asked {
        Some(asked) if asked != read => Err((Breach::WrongAnswer, format!("asked for {asked}, got {read}"))),
        None if read < floor => {
            Err((Breach::StaleRead, format!("read {read} after {floor} was acknowledged")))
        }
        _ => Ok(()),
    }
}

/// Compares the answer to a search with the one that the reference computes.
pub fn judge_search(
    exchange: &Exchange,
    request: &SearchRequest,
    collection: &ExpectedCollection,
) -> Verdict {
    let wrong = |evidence: String| (Breach::WrongAnswer, evidence);
    let search =
        request.clone().into_parts().and_then(|(search, _)| collection.schema.validate_search(search));
    let search = search.map_err(|error| wrong(format!("a bad search was answered: {error}")))?;
    let answer: SearchResponse = exchange.reply.success().ok_or_else(|| wrong("no answer's shape".into()))?;
    let snapshot = answer.snapshot;
    judge_snapshot(exchange, search.snapshot, snapshot, collection)?;
    compare(&search, answer, collection).map_err(|(breach, evidence)| {
        let request = serde_json::to_string(request).unwrap_or_default();
        (breach, format!("at snapshot {snapshot}, {evidence}; the search was {request}"))
    })
}

/// Like [`judge_search`], for a rerun, which must also return the receipt that it was given.
pub fn judge_rerun(
    exchange: &Exchange,
    receipt: &Receipt,
    original: &SearchRequest,
    collection: &ExpectedCollection,
) -> Verdict {
    judge_search(exchange, original, collection)?;
    match exchange.reply.success::<SearchResponse>().filter(|answer| answer.receipt != *receipt) {
        Some(answer) => {
            Err((Breach::WrongAnswer, format!("a rerun got another receipt: {:?}", answer.receipt)))
        }
        None => Ok(()),
    }
}

fn compare(search: &Search, answer: SearchResponse, collection: &ExpectedCollection) -> Verdict {
    let expected = collection.history.search(search, answer.snapshot);
    let got = answer.hits.len();
    let wanted = expected.hits.len();
    if got != wanted {
        let breach = if got < wanted { Breach::ShortAnswer } else { Breach::WrongAnswer };
        return Err((breach, format!("{got} hits instead of {wanted}")));
    }
    let read = Answer::from(answer.clone());
    let is_receipt_right = is_receipt_for(&answer.receipt, &read, search, collection);
    for (rank, (hit, key)) in answer.hits.into_iter().zip(&expected.hits).enumerate() {
        let document = collection.history.document(&key.id, answer.snapshot).expect("the reference found it");
        if !is_exact(hit.clone(), key, document, search, collection.schema.token_rule) {
            return Err((Breach::WrongAnswer, format!("hit {rank} is {hit:?} instead of {key:?}")));
        }
    }
    if answer.count != search.count.then_some(expected.count) {
        return Err((
            Breach::WrongAnswer,
            format!("a count of {:?} instead of {}", answer.count, expected.count),
        ));
    }
    if read.details != expected.details {
        return Err((Breach::WrongAnswer, format!("{:?} instead of {:?}", read.details, expected.details)));
    }
    if !is_receipt_right {
        return Err((Breach::WrongAnswer, format!("its receipt is {:?}", answer.receipt)));
    }
    Ok(())
}

/// Whether the receipt is signed, and is for exactly this search and answer. This is checked for
/// every answer, since few are ever rerun.
fn is_receipt_for(
    receipt: &Receipt,
    answer: &Answer,
    search: &Search,
    collection: &ExpectedCollection,
) -> bool {
    let named = receipt.search().and_then(|named| collection.schema.validate_search(named));
    receipt.check().is_ok()
        && receipt.is_for_answer(answer)
        && named.is_ok_and(|named| named == Search { snapshot: Some(answer.snapshot), ..search.clone() })
}

fn is_exact(hit: HitBody, key: &RankKey, document: &Document, search: &Search, rule: TokenRule) -> bool {
    let score = hit.score;
    let include = search.include;
    let Hit { key: got, document: included, highlights: marked, .. } = hit.into();
    let spans =
        include.highlights.then(|| highlights(&document.text, search, rule, &|| false).ok()).flatten();
    let included = Document { id: key.id.clone(), ..*included.unwrap_or_default() };
    let mut wanted = Document { id: key.id.clone(), ..Document::default() };
    if include.text {
        wanted.text.clone_from(&document.text);
    }
    if include.attributes {
        wanted.attributes = document.as_returned().attributes;
    }
    if include.vector {
        wanted.vector.clone_from(&document.vector);
    }
    got == *key
        && score == f64::from(key.score.value())
        && included == wanted
        && marked == spans.unwrap_or_default()
}

/// Checks a fetch. Its reply doesn't say which snapshot it read, so any snapshot that was possible
/// at the time is accepted.
pub fn judge_fetch(
    exchange: &Exchange,
    id: &DocId,
    asked: Option<Snapshot>,
    collection: &ExpectedCollection,
) -> Verdict {
    let got = exchange.reply.success::<DocumentBody>().map(Document::from);
    if exchange.reply.is_success() && got.is_none() {
        return Err((Breach::WrongAnswer, format!("document {id} has no document's shape")));
    }
    let fits =
        |&snapshot: &Snapshot| collection.history.document(id, snapshot).map(Document::as_returned) == got;
    let floor = asked.unwrap_or_else(|| collection.acknowledged.highest_before(exchange.sent_us));
    let mut racing = (collection.began_us.range(floor..))
        .filter(|&(_, &began_us)| asked.is_none() && began_us <= exchange.ended_us);
    if fits(&floor) || racing.any(|(number, _)| fits(number)) {
        return Ok(());
    }
    let was_once_right = got.is_none() || collection.began_us.range(..floor).any(|(number, _)| fits(number));
    let breach = if asked.is_none() && was_once_right { Breach::StaleRead } else { Breach::WrongAnswer };
    Err((breach, format!("document {id} is {got:?}, which is not so at {floor}")))
}

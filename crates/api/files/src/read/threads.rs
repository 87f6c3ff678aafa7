//! Reads what ties a message to others: the ids in its headers, and the marks of replies in its subject.

use std::collections::BTreeSet;

use mail_parser::Message;
use mail_parser::parsers::MessageStream;
use mail_parser::parsers::fields::thread::thread_name;
pub use tideline_model::is_message_id;

/// The marks of replies and forwards that the library lacks.
const MORE_MARKS: &str = "答复 答覆 回信 轉發 返信 転送 회신 답장 전달 отв ответ пересл відп σχετ תשובה ตอบ ตอบกลับ ส่งต่อ \
    antwort rép réf odg vast ilt yanıt reply forward";
/// Gateways put these before a subject, whether or not it is a reply.
const GATEWAY_MARKS: [&str; 3] = ["external", "ext", "spam"];
/// A subject with more marks than this keeps the rest.
const MAX_MARKS: usize = 100;

/// Its Message-ID as a reply would cite it.
pub(super) fn own_id(message: &Message) -> Option<String> {
    let written = message.message_id()?;
    let is_disguised = written.contains("=?") || written.contains('\n');
    let read = is_disguised.then(|| ids_in(message, "Message-ID").pop()).flatten();
    Some(read.unwrap_or_else(|| written.to_owned()))
}

/// The earliest message that it names, or else its own Message-ID, and then the others that it names, the latest first.
/// `people` are its addresses. See journal/mail-depends-on-itself.md.
pub(super) fn thread_and_cited(
    message: &Message,
    people: &BTreeSet<String>,
) -> (Option<String>, Vec<String>) {
    let ids = |name| ids_in(message, name).into_iter().filter(|id| !people.contains(&id.to_lowercase()));
    let mut cited = ids("References").chain(ids("In-Reply-To").next_back());
    let thread = cited.next().or_else(|| own_id(message).filter(|id| is_message_id(id)));
    let mut seen = BTreeSet::from_iter(thread.clone());
    (thread, cited.rev().filter(|id| seen.insert(id.clone())).collect())
}

/// The ids in the last header of this name. Older programs write `Message from Bob <bob@x> of "Friday" <id@x>`, only such
/// words, or the like in a comment.
fn ids_in(message: &Message, name: &str) -> Vec<String> {
    let Some((_, raw)) = message.headers_raw().filter(|it| it.0.eq_ignore_ascii_case(name)).last() else {
        return Vec::new();
    };
    let raw = format!("{}\n", raw.trim_end());
    let decoded = MessageStream::new(raw.as_bytes()).parse_unstructured();
    let header = without_comments(decoded.as_text().unwrap_or_default());
    let mut ids = Vec::new();
    let mut pieces = header.split_inclusive('>').peekable();
    while let Some((before, within)) = pieces.next().map(|it| it.rsplit_once('<').unwrap_or((it, ""))) {
        let is_possessive = pieces.peek().is_some_and(|after| after.starts_with("'s"));
        // A long id may have been folded.
        let is_id = |id: &&str| id.contains('@') || !id.trim().contains(' ');
        if let Some(id) =
            within.strip_suffix('>').filter(is_id).filter(|id| !is_possessive && !is_address(before, id))
        {
            ids.push(String::from_iter(id.split_whitespace()));
        }
    }
    if !header.contains('<') {
        let words =
            Vec::from_iter(header.split([' ', '\t', ',']).filter(|it| !it.is_empty()).map(str::to_owned));
        ids.extend(
            Some(words)
                .filter(|it| it.len() == 1 || it.iter().all(|it| it.contains('@')))
                .into_iter()
                .flatten(),
        );
    }
    ids.retain(|id| is_message_id(id));
    ids
}

/// Whether the words before a bracket say that it holds a person's address.
fn is_address(before: &str, within: &str) -> bool {
    let mut words = before.split(|it: char| !it.is_alphanumeric()).filter(|it| !it.is_empty()).peekable();
    if words.peek().is_none() {
        return false;
    }
    let is_cue =
        |word: &String| ["from", "by", "of", "on", "at", "dated", "message"].contains(&word.as_str());
    match words.map(str::to_lowercase).rfind(is_cue) {
        Some(cue) => cue == "from" || cue == "by",
        None => !within.split('@').next().unwrap_or_default().contains(|it: char| it.is_ascii_digit()),
    }
}

/// A comment that is never closed runs to the end. An id may have round brackets of its own.
fn without_comments(header: &str) -> String {
    let (mut depth, mut is_in_id, mut is_quoted) = (0_usize, false, false);
    let is_kept = |&character: &char| {
        let was_in_comment = depth > 0;
        match character {
            '<' | '>' if depth == 0 => is_in_id = character == '<',
            _ if is_in_id => {}
            '"' if depth == 0 => is_quoted = !is_quoted,
            '(' if !is_quoted => depth += 1,
            ')' => depth = depth.saturating_sub(1),
            _ => {}
        }
        !was_in_comment && depth == 0
    };
    header.chars().filter(is_kept).collect()
}

/// A subject without its marks, its case and its layout.
#[derive(Clone, Debug, PartialEq)]
pub struct Topic {
    pub words: String,
    /// Whether it had a mark of a reply or a forward. A list's `[tag]` is none.
    pub is_reply: bool,
}

impl Topic {
    pub fn of(subject: &str) -> Self {
        let subject = subject.replace('：', ":");
        let (mut rest, mut is_reply) = (subject.trim(), false);
        for _ in 0..MAX_MARKS {
            let bare = thread_name(rest);
            is_reply |= after_tags(rest, bare) != bare;
            rest = bare;
            let Some((mark, after)) = bare.split_once(':') else { break };
            // Some programs count the replies, as in `Re^2` and `Re(2)`.
            let mark = mark
                .trim_end_matches(|it: char| it.is_ascii_digit() || " ^*-()[]".contains(it))
                .to_lowercase();
            let is_mark = MORE_MARKS.split(' ').any(|it| it == mark)
                || (!mark.is_empty() && thread_name(&format!("{mark}: x")) == "x");
            if !is_mark && !GATEWAY_MARKS.contains(&mark.as_str()) {
                break;
            }
            (rest, is_reply) = (after.trim(), is_reply || is_mark);
        }
        Self { words: Vec::from_iter(rest.split_whitespace()).join(" ").to_lowercase(), is_reply }
    }
}

fn after_tags<'a>(mut subject: &'a str, bare: &str) -> &'a str {
    while let Some((_, after)) = subject.strip_prefix('[').and_then(|it| it.split_once(']'))
        && after.contains(bare)
    {
        subject = after.trim_start();
    }
    subject
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::read::mime::Part;

    fn thread_of(headers: &str) -> Option<String> {
        let raw = format!("From: ann@x\n{headers}\n\nText\n");
        thread_and_cited(&Part::parse(raw.as_bytes()).headers(), &BTreeSet::new()).0
    }

    #[test]
    fn a_cited_id_is_found_in_every_form() {
        let forms = [
            "<id@x>",
            "id@x",
            "<id@x> (message from Legal <legal@x> on Thu, 6 Dec 2001 09:00:00 +0000)",
            "(Legal (the team) <legal@x>) <id@x>",
            "<id@x> (Legal's message <legal@x>",
            "<id@x>; from legal@x on Thu, Dec 06, 2001",
            "<id@x> from \"Legal\" <legal@x> at Dec 6, 2001",
            "Message from Legal <legal2@x> of \"Thu, 6 Dec 2001 (UTC.\" <id@x>",
            "Your message of Thursday <id@x>",
            "<i\n d@x>",
            "=?utf-8?q?=3Cid=40x=3E?=",
            "=?us-ascii?q?=3Ci?=\n =?us-ascii?b?ZEB4Pg==?=",
        ];
        for (name, form) in
            ["In-Reply-To", "References"].into_iter().flat_map(|name| forms.map(|it| (name, it)))
        {
            assert_eq!(thread_of(&format!("{name}: {form}")).as_deref(), Some("id@x"), "{name}: {form}");
        }
        for form in &forms[forms.len() - 3..] {
            assert_eq!(thread_of(&format!("Message-ID: {form}")).as_deref(), Some("id@x"), "{form}");
        }
        for id in ["20011206.4711", "a(1)@x"] {
            assert_eq!(thread_of(&format!("References: <{id}>")).as_deref(), Some(id));
        }
    }

    #[test]
    fn no_address_and_no_placeholder_is_a_thread() {
        let placeholders =
            ["<null>", "NULL", "<0>", "<00000000>", "<no.id>", "<@x>", "<null@x>", "<(null)>", "<>"];
        let addresses = [
            "Message from Legal <legal@x> of Thursday",
            "Legal <legal@x>",
            "<legal@x>'s message of Thursday",
            "(message from Legal <legal@x>)",
            "legal@x's message of Thursday",
        ];
        for form in placeholders.into_iter().chain(addresses) {
            assert_eq!(
                ["In-Reply-To", "References"].map(|it| thread_of(&format!("{it}: {form}"))),
                [None, None],
                "{form}"
            );
        }
        assert!(placeholders.iter().all(|it| thread_of(&format!("Message-ID: {it}")).is_none()));
    }

    #[test]
    fn marks_of_any_language_and_form_come_off() {
        let replies = [
            "RE: ",
            "答复: ",
            "回复：",
            "Re：",
            "AW: 答复: Fwd: ",
            "Re^2: ",
            "Re[2]: ",
            "RE : ",
            "[Acme] 회신: ",
            "EXT: Отв: ",
        ];
        for (marks, is_reply) in [(&replies[..], true), (&["", "[Acme] ", "EXTERNAL: "], false)] {
            for mark in marks {
                assert_eq!(
                    Topic::of(&format!("{mark}Q3:  Deal")),
                    Topic { words: "q3: deal".into(), is_reply },
                    "{mark}"
                );
            }
        }
    }
}

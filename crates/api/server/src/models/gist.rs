//! Chooses the part of a document that a model is given.
//!
//! The text of a message begins with its headers, whether it comes from a mailbox or from a load file. A list of
//! recipients can fill all that a model reads, and the message could then not be found by what it says.

/// The headers that say nothing of what a message is about. So do all with a hyphen, such as `Message-ID`.
const ROUTING_HEADERS: [&str; 9] =
    ["from", "to", "cc", "bcc", "date", "sent", "sender", "received", "attachments"];

/// The subject and the body of a message, or all of any other text, cut to `max_characters`.
pub fn gist(text: &str, max_characters: usize) -> String {
    let text = text.trim();
    let (subject, body) = subject_and_body(text).unwrap_or(("", text));
    let joint = if subject.is_empty() || body.is_empty() { "" } else { "\n\n" };
    subject.chars().chain(joint.chars()).chain(body.chars()).take(max_characters).collect()
}

/// `None` unless the text begins with two headers or more, one of which names a sender or a recipient, and
/// something is left without them.
fn subject_and_body(text: &str) -> Option<(&str, &str)> {
    let (mut subject, mut rest) = ("", text);
    let (mut headers, mut has_address) = (0, false);
    while let Some((name, value, later)) = first_header(rest) {
        if name == "subject" {
            subject = if subject.is_empty() { value.trim() } else { subject };
        } else if !(ROUTING_HEADERS.contains(&name.as_str()) || name.contains('-')) {
            break;
        }
        has_address |= name == "from" || name == "to";
        headers += 1;
        rest = later;
    }
    let body = rest.trim_start();
    (headers >= 2 && has_address && !(subject.is_empty() && body.is_empty())).then_some((subject, body))
}

/// The name in lower case, the value with its indented further lines, and the text after those.
fn first_header(text: &str) -> Option<(String, &str, &str)> {
    let name_length = text.find(|it: char| !(it.is_ascii_alphanumeric() || it == '-'))?;
    let rest = text[name_length..].strip_prefix(':')?;
    let mut lines = rest.split_inclusive('\n');
    let first = lines.next().map_or(0, str::len);
    let further = lines.take_while(|line| line.starts_with([' ', '\t']) && !line.trim().is_empty());
    let (value, later) = rest.split_at(first + further.map(str::len).sum::<usize>());
    Some((text[..name_length].to_ascii_lowercase(), value, later))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_loses_its_addresses() {
        for (text, expected) in [
            (
                "From: a@x\nTo: b@x\nDate: today\nSubject: Price\nAttachments: a.pdf\n\nHold it.",
                "Price\n\nHold it.",
            ),
            (
                "Message-ID: <1>\r\nTO: b@x,\r\n\tc@x\r\nSubject: Price\r\nX-cc:\r\n\r\n  Hold",
                "Price\n\nHold",
            ),
            ("\nFrom: a@x\nSent: Monday\nNote: hold it\nTo: the end", "Note: hold it\nTo: the end"),
            ("From: a@x\nTo: b@x\n \n  Hold it", "Hold it"),
            ("From: a@x\nSubject: Price\n", "Price"),
        ] {
            assert_eq!(gist(text, 100), expected);
        }
    }

    #[test]
    fn other_texts_stay_whole() {
        for text in [
            "From: a@x To: b@x Subject: Price Hold it",
            "From: a@x\nTo: b@x",
            "Date: 7 December\nCo-signer: Lay\nThe minutes",
            "Q: Who?\nFrom: a@x\nTo: b@x\nHe did.",
            "é: 東",
        ] {
            assert_eq!(gist(text, 100), text);
        }
        assert_eq!(gist(" café au lait", 4), "café");
    }
}

//! Finds the trailers in what an HTTP/2 client sends. They expand as headers do, but nothing shows them
//! until their request's body has been read, which may be much later.

const PREFACE_BYTES: usize = 24;
/// A frame begins with its length in three bytes, its type, its flags, and its stream in four.
const HEAD_BYTES: usize = 9;
const HEADERS: u8 = 1;
const CONTINUATION: u8 = 9;

/// Follows the frames of one connection from its first byte on.
pub(super) struct TrailerFinder {
    head: Vec<u8>,
    /// How much of the current frame's payload has yet to come.
    payload_bytes: usize,
    is_in_trailers: bool,
    newest_stream: u32,
}

impl TrailerFinder {
    pub fn new() -> Self {
        Self { head: Vec::new(), payload_bytes: PREFACE_BYTES, is_in_trailers: false, newest_stream: 0 }
    }

    /// Takes the connection's next bytes, and returns how many of them are trailers.
    pub fn count(&mut self, mut bytes: &[u8]) -> usize {
        let mut count = 0;
        while !bytes.is_empty() {
            let payload = self.payload_bytes.min(bytes.len());
            self.payload_bytes -= payload;
            count += if self.is_in_trailers { payload } else { 0 };
            let end = bytes.len().min(payload + HEAD_BYTES - self.head.len());
            self.head.extend(&bytes[payload..end]);
            bytes = &bytes[end..];
            if let Ok(head) = self.head[..].try_into() {
                self.begin_frame(head);
            }
        }
        count
    }

    /// Each request opens a stream with a higher number, so other headers are trailers.
    fn begin_frame(&mut self, [l2, l1, l0, kind, _flags, stream @ ..]: [u8; HEAD_BYTES]) {
        self.head.clear();
        self.payload_bytes = u32::from_be_bytes([0, l2, l1, l0]) as usize;
        let stream = u32::from_be_bytes(stream) & (u32::MAX >> 1);
        if kind == HEADERS {
            self.is_in_trailers = stream <= self.newest_stream;
            self.newest_stream = self.newest_stream.max(stream);
        } else if kind != CONTINUATION {
            self.is_in_trailers = false;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_trailers_count_however_the_bytes_are_cut() {
        const DATA: u8 = 0;
        let frames = [
            (HEADERS, 1, 30),
            (CONTINUATION, 1, 5),
            (HEADERS, 3, 0),
            (DATA, 1, 200),
            (HEADERS, 1, 7),
            (CONTINUATION, 1, 4),
            (DATA, 3, 9),
            (HEADERS, 5, 20),
            (HEADERS, 5, 2),
        ];
        let mut bytes = vec![HEADERS; PREFACE_BYTES];
        for (kind, stream, length) in frames {
            bytes.extend([0, 0, length, kind, 0, 0, 0, 0, stream]);
            bytes.extend(vec![HEADERS; length.into()]);
        }
        for length in 1..=bytes.len() {
            let mut finder = TrailerFinder::new();
            assert_eq!(bytes.chunks(length).map(|some| finder.count(some)).sum::<usize>(), 7 + 4 + 2);
        }
    }
}

//! Finds the trailers in what an HTTP/2 client sends. They expand as headers do, but nothing shows them
//! until their request's body has been read, which may be much later. It also finds the largest
//! frame, and the DATA frames that fill less than half of the buffer which that one needs.

use super::buffers::{LEAST_BUFFER_BYTES, STREAM_WINDOW_BYTES};

const PREFACE_BYTES: usize = 24;
/// A frame begins with its length in three bytes, its type, its flags, and its stream in four.
const HEAD_BYTES: usize = 9;
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const CONTINUATION: u8 = 9;

/// Follows the frames of one connection from its first byte on.
pub(super) struct TrailerFinder {
    head: Vec<u8>,
    /// How much of the current frame's payload has yet to come.
    payload_bytes: usize,
    is_in_trailers: bool,
    is_in_small_frame: bool,
    buffer_bytes: usize,
    newest_stream: u32,
}

/// What some bytes of a connection hold.
#[derive(Default)]
pub(super) struct Found {
    pub trailer_bytes: usize,
    pub small_frames: usize,
    /// The size of the read buffer, by all frames so far.
    pub buffer_bytes: usize,
}

impl TrailerFinder {
    pub fn new() -> Self {
        Self {
            head: Vec::new(),
            payload_bytes: PREFACE_BYTES,
            is_in_trailers: false,
            is_in_small_frame: false,
            buffer_bytes: LEAST_BUFFER_BYTES,
            newest_stream: 0,
        }
    }

    /// Takes the connection's next bytes. A small frame counts with its last byte.
    pub fn count(&mut self, mut bytes: &[u8]) -> Found {
        let mut found = Found::default();
        while !bytes.is_empty() {
            let payload = self.payload_bytes.min(bytes.len());
            self.payload_bytes -= payload;
            found.trailer_bytes += if self.is_in_trailers { payload } else { 0 };
            found.small_frames +=
                usize::from(self.is_in_small_frame && payload > 0 && self.payload_bytes == 0);
            let end = bytes.len().min(payload + HEAD_BYTES - self.head.len());
            self.head.extend(&bytes[payload..end]);
            bytes = &bytes[end..];
            if let Ok(head) = self.head[..].try_into() {
                self.begin_frame(head);
            }
        }
        Found { buffer_bytes: self.buffer_bytes, ..found }
    }

    /// Each request opens a stream with a higher number, so other headers are trailers.
    fn begin_frame(&mut self, [l2, l1, l0, kind, _flags, stream @ ..]: [u8; HEAD_BYTES]) {
        self.head.clear();
        self.payload_bytes = u32::from_be_bytes([0, l2, l1, l0]) as usize;
        self.buffer_bytes = self.payload_bytes.clamp(self.buffer_bytes, STREAM_WINDOW_BYTES as usize);
        self.is_in_small_frame = kind == DATA && self.payload_bytes < self.buffer_bytes / 2;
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
            let found = Vec::from_iter(bytes.chunks(length).map(|some| finder.count(some)));
            assert_eq!(found.iter().map(|it| it.trailer_bytes).sum::<usize>(), 7 + 4 + 2);
            assert_eq!(found.iter().map(|it| it.small_frames).sum::<usize>(), 2);
        }
    }
}

//! Writes messages in today's formats to a folder, for the `wire` fuzzer to start from.

fn main() -> std::io::Result<()> {
    let folder = std::env::args().nth(1).ok_or(std::io::Error::other("name a folder"))?;
    let mut seeds = tideline_fuzz::wire_seeds().into_iter().enumerate();
    seeds.try_for_each(|(number, seed)| std::fs::write(format!("{folder}/sent-{number}"), seed))
}

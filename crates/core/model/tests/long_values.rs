//! A word or a keyword may be as long as a whole write, so no test of one may be a long step.

use std::sync::mpsc;
use std::time::Duration;

use proptest::prelude::*;
use tideline_model::{
    Filter, Like, Match, Pacer, Pattern, Ranking, Search, Steps, TokenRule, highlights_in_steps, run_steps,
};

/// The result of the work, and how many steps it took.
fn in_steps<T>(work: impl Future<Output = T> + Send + 'static) -> (T, usize) {
    let mut steps = Steps::new(work);
    (1..).find_map(|count| Some((steps.step()?, count))).unwrap()
}

fn at_once(test: impl Future<Output = bool>) -> bool {
    run_steps(async { Ok(test.await) }, &|| false).unwrap()
}

/// Stemming this word would take hours, so the wait below is no test of speed.
#[test]
fn a_word_far_longer_than_a_stem_is_not_stemmed() {
    let (sender, result) = mpsc::channel();
    let word = "appl".to_owned() + &"ay".repeat(8 << 20);
    std::thread::spawn(move || sender.send(Pattern::Stem("apply".into()).matches(&word)));
    assert_eq!(result.recv_timeout(Duration::from_secs(60)), Ok(false));
}

/// Looking back over the marks for each breve would take hours.
#[test]
fn a_word_with_many_marks_is_folded_in_one_pass() {
    let (sender, result) = mpsc::channel();
    let marks = "\u{483}".repeat(300_000);
    let words = ["a", "и"].map(|letter| format!("{letter}{marks}{}", "\u{306}".repeat(300_000)));
    std::thread::spawn(move || sender.send(words.map(|word| TokenRule::V3.fold(&word).into_owned())));
    let expected = [format!("a{marks}"), format!("и{marks}\u{306}")];
    assert!(result.recv_timeout(Duration::from_secs(60)) == Ok(expected));
}

#[test]
fn the_test_of_one_long_word_or_keyword_takes_many_steps() {
    let pattern = || format!("*{}b*", "a".repeat(200));
    let word = || "a".repeat(100_000) + "b";
    let wildcard = async move {
        Pattern::Wildcard(pattern()).token_test().matches_in_steps(&word(), &mut Pacer::without_limit()).await
    };
    let like = async move {
        Like::new(&pattern()).fits_in_steps(&word(), &mut Pacer::without_limit()).await.unwrap()
    };
    let marked = async move {
        let filter = Some(Filter::Match(Match::parse(&pattern()).unwrap()));
        let search = Search { filter, ..Search::top(1, Ranking::Listing) };
        highlights_in_steps(&word(), &search, TokenRule::V1, &mut Pacer::without_limit()).await.unwrap().len()
            == 1
    };
    for (fits, steps) in [in_steps(wildcard), in_steps(like), in_steps(marked)] {
        assert!(fits && steps > 100, "{fits} after {steps} steps");
    }
}

#[test]
fn a_long_text_is_highlighted_in_many_steps_even_if_it_has_no_spaces() {
    for (unit, phrase, marked) in [("Price fixing. ", "\"price fixing\"", 12), ("東京都", "東京", 6)] {
        let (found, steps) = in_steps(async move {
            let filter = Some(Filter::Match(Match::parse(phrase).unwrap()));
            let search = Search { filter, ..Search::top(1, Ranking::Listing) };
            highlights_in_steps(&unit.repeat(50_000), &search, TokenRule::V1, &mut Pacer::without_limit())
                .await
                .unwrap()
        });
        assert!(found.into_iter().eq((0..50_000).map(|n| n * unit.len()..n * unit.len() + marked)));
        assert!(steps > 20, "{steps} steps");
    }
}

proptest! {
    #[test]
    fn no_word_loses_so_many_suffixes_that_it_would_miss_its_own_stem(
        word in "[a-z]{1,9}(e|ement|ative|alize|ful|ness|ational|iveness|lessli|biliti|ingly|eedly|sses|s){0,12}",
    ) {
        prop_assert!(word.len() <= Pattern::stem(&word).len() + 32);
        prop_assert!(Pattern::Stem(word.clone()).matches(&word));
    }

    /// The padding makes the value long enough to be tested in steps.
    #[test]
    fn a_test_in_steps_agrees_with_one_at_once(
        pattern in "[ab*?=ß]{0,6}",
        value in "[abA1sß٣e\u{301}]{0,6}",
        pads_start: bool,
    ) {
        let padding = "x".repeat(100_000);
        let (pattern, value) = match pads_start {
            true => (format!("x*#{pattern}"), format!("{padding}#{value}")),
            false => (format!("{pattern}#*x"), format!("{value}#{padding}")),
        };
        let (like, pace) = (Like::new(&pattern), &mut Pacer::without_limit());
        prop_assert_eq!(run_steps(like.fits_in_steps(&value, pace), &|| false), Ok(like.fits(&value)));
        let wildcard = Pattern::Wildcard(pattern);
        prop_assert_eq!(at_once(wildcard.token_test().matches_in_steps(&value, pace)), wildcard.matches(&value));
    }
}

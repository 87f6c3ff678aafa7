//! Generates the requests that a [`Firm`]'s lawyers send in a day.

use std::fmt;
use std::ops::{Bound, Range};

use tideline_model::{
    Facet, Filter, Match, Period, Ranking, Report, Scope, Search, Sort, Subject, TermReport, Value,
};

use super::{Firm, domain};
use crate::synthetic::{Purpose, matter_name, spell};
use crate::{Mix, SeededRng};

const PAGE_HITS: u32 = 50;
const REPORT_TERMS: usize = 100;
const REPORT_LEADING_WILDCARDS: usize = 3;
/// The ranks of the words that lawyers search for. In texts of 200 words, 1% to 10% of documents have each.
const WORDS: Range<u64> = 130..1300;
/// The ranks of words that are common enough to be found near each other.
const COMMON_WORDS: Range<u64> = 10..130;
/// The ranks of some words of three syllables.
const LONG_WORDS: Range<u64> = 4200..8000;

/// A kind of request. All but [`Task::RankedEverywhere`] stay within one matter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Task {
    /// A Boolean search with families, sorted by date, with a count, three facets and excerpts.
    Page,
    /// The same, with a filter on the matter instead of a scope.
    PageByFilter,
    Ranked,
    RankedEverywhere,
    /// A Boolean search that is only counted.
    Count,
    Fuzzy,
    Like,
    LeadingWildcard,
    Digits,
    TermReport,
}

/// What a lawyer asks for.
#[derive(Clone, Debug)]
pub enum Request {
    Search(Box<Search>),
    Terms(Box<Report>),
}

impl Task {
    /// How many of 10,000 requests are of each kind.
    pub const SHARES: [(Task, u32); 10] = [
        (Task::Page, 3000),
        (Task::PageByFilter, 3000),
        (Task::Ranked, 2400),
        (Task::RankedEverywhere, 100),
        (Task::Count, 1125),
        (Task::Fuzzy, 150),
        (Task::Like, 150),
        (Task::LeadingWildcard, 50),
        (Task::Digits, 20),
        (Task::TermReport, 5),
    ];
}

impl Firm {
    /// The kind of the day's `number`-th request.
    pub fn task(&self, number: u64) -> Task {
        self.in_place_of(self.corpus.rng(Purpose::Task, number).weighted(&Task::SHARES))
    }

    /// What the firm's lawyers do if they want to do `task`.
    pub fn in_place_of(&self, task: Task) -> Task {
        if self.is_apart && task == Task::RankedEverywhere { Task::Ranked } else { task }
    }

    /// The matter of the day's `number`-th request. Large matters are searched most often.
    pub fn matter_asked(&self, task: Task, number: u64) -> Option<u64> {
        let document = self.corpus.rng(Purpose::MatterAsked, number).below(self.corpus.settings.documents);
        (task != Task::RankedEverywhere).then(|| self.matter_of(document))
    }

    /// The `number`-th request, if that is of this kind.
    pub fn request(&self, task: Task, number: u64) -> Request {
        let Some(matter) = self.matter_asked(task, number) else { return self.ranked(number).into() };
        let rng = &mut self.corpus.rng(Purpose::Request, number);
        let scope = Some(Scope::new(matter_name(matter)));
        let search = match task {
            Task::Page => page(self.review_filter(matter, Vec::new(), rng)),
            Task::PageByFilter => {
                let own = Filter::In { attribute: "matter".to_owned(), values: [matter_name(matter)].into() };
                return page(self.review_filter(matter, vec![own], rng)).into();
            }
            Task::Ranked | Task::RankedEverywhere => self.ranked(number),
            Task::Count => counted(Filter::Match(parsed(&boolean(rng)))),
            Task::Fuzzy => counted(Filter::Match(parsed(&fuzzy(rng)))),
            Task::Like => {
                let pattern = format!("*{}", domain(matter, rng));
                counted(Filter::Like { attribute: "from".to_owned(), pattern })
            }
            Task::LeadingWildcard => counted(Filter::Match(parsed(&leading_wildcard(rng)))),
            Task::Digits => counted(Filter::Match(parsed("===-==-===="))),
            Task::TermReport => {
                let subject = Subject::Terms(term_report(rng));
                return Request::Terms(Box::new(Report { subject, within: None, scope, snapshot: None }));
            }
        };
        Search { scope, ..search }.into()
    }

    fn ranked(&self, number: u64) -> Search {
        let mix = Mix { depths: vec![(10, 80), (100, 20)], in_one_matter_percent: 0, ..Mix::default() };
        self.corpus.search(&mix, number).1
    }

    /// The families of a Boolean search's hits. Some reviewers also choose dates, or leave out what has a tag.
    fn review_filter(&self, matter: u64, mut own: Vec<Filter>, rng: &mut SeededRng) -> Filter {
        let mut wanted = own.clone();
        wanted.push(Filter::Match(parsed(&boolean(rng))));
        if rng.percent(30) {
            let lower = Bound::Included(self.date_in(matter, rng));
            wanted.push(Filter::Between { attribute: "sent".to_owned(), lower, upper: Bound::Unbounded });
        }
        own.push(Filter::related("family", Filter::And(wanted)));
        if rng.percent(30) {
            let values = [Value::Keyword("irrelevant".to_owned())].into();
            own.push(Filter::Not(Box::new(Filter::In { attribute: "tags".to_owned(), values })));
        }
        Filter::And(own)
    }
}

fn counted(filter: Filter) -> Search {
    Search { filter: Some(filter), count: true, ..Search::top(PAGE_HITS, Ranking::Listing) }
}

fn page(filter: Filter) -> Search {
    let facets =
        [("custodian", Facet::Top(10)), ("tags", Facet::Top(10)), ("sent", Facet::Per(Period::Year))];
    let mut search = Search {
        query: Ranking::Sorted(Sort::By { attribute: "sent".to_owned(), descending: false }).into(),
        facets: facets.map(|(name, facet)| (name.to_owned(), facet)).into(),
        ..counted(filter)
    };
    search.form.excerpt = true;
    search
}

fn term_report(rng: &mut SeededRng) -> TermReport {
    let term = |place| match place % 4 {
        _ if place < REPORT_LEADING_WILDCARDS => leading_wildcard(rng),
        0 => format!("{}*", word(WORDS, rng)),
        1 => near(rng),
        _ => word(WORDS, rng),
    };
    let terms = (0..REPORT_TERMS).map(term).map(|term| parsed(&term)).collect();
    TermReport { terms, filter: None, family: Some("family".to_owned()), split: None }
}

fn boolean(rng: &mut SeededRng) -> String {
    let [one, prefix, unwanted] = [(); 3].map(|()| word(WORDS, rng));
    format!("({one} OR {prefix}* OR ({})) AND NOT {unwanted}", near(rng))
}

fn near(rng: &mut SeededRng) -> String {
    format!("{} W/10 {}", word(COMMON_WORDS, rng), word(COMMON_WORDS, rng))
}

fn fuzzy(rng: &mut SeededRng) -> String {
    let mut word = word(LONG_WORDS, rng);
    word.insert(1, '%');
    word
}

fn leading_wildcard(rng: &mut SeededRng) -> String {
    format!("*{}", &word(LONG_WORDS, rng)[1..])
}

fn word(ranks: Range<u64>, rng: &mut SeededRng) -> String {
    let mut word = String::new();
    spell(ranks.start + rng.below(ranks.end - ranks.start), &mut word);
    word.trim_end().to_owned()
}

fn parsed(expression: &str) -> Match {
    Match::parse(expression).expect("it is well formed")
}

impl From<Search> for Request {
    fn from(search: Search) -> Self {
        Self::Search(Box::new(search))
    }
}

impl fmt::Display for Task {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Task::Page => "review page, by scope",
            Task::PageByFilter => "review page, by filter",
            Task::Ranked => "ranked",
            Task::RankedEverywhere => "ranked, everywhere",
            Task::Count => "Boolean count",
            Task::Fuzzy => "fuzzy word",
            Task::Like => "like *@domain",
            Task::LeadingWildcard => "leading wildcard",
            Task::Digits => "digit pattern",
            Task::TermReport => "report of 100 terms",
        })
    }
}

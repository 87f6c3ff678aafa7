//! What the people of the sample case say. Every name is invented.

/// One topic of conversation, from which messages draw their subjects and sentences.
pub struct Thread {
    pub subjects: &'static [&'static str],
    /// There must be at least three.
    pub sentences: &'static [&'static str],
}

pub const COUNSEL: &str = "Imogen Thackeray";
#[rustfmt::skip]
pub const PEOPLE: &[&str] = &[
    "Dana Whitlock", "Marcus Oyelaran", "Priya Raghavan", "Tomás Ferreira", "Ingrid Sørlie", "Walter Kessling",
    "Mei Tanabe", "Curtis Aldana", "Noor Haddad", "Felix Brandvold", "Renée Castellan", "Owen Pruitt",
];
pub const CLOSINGS: &[&str] = &["Thanks,", "Regards,", "Best,", "Talk soon,"];

#[rustfmt::skip]
pub const FILLERS: &[(&str, &[&str])] = &[
    ("{rival}", &["Granite Peak", "Corvane", "Stonebridge", "Eastmark"]),
    ("{project}", &["Route 9 bridge", "airport runway", "Millbrook dam", "harbor tunnel", "stadium", "county hospital"]),
    ("{plant}", &["Alder Creek", "Fairmont", "Larkspur", "Redwater"]),
    ("{day}", &["Monday", "Tuesday", "Wednesday", "Thursday", "Friday"]),
    ("{n}", &["3", "4", "6", "7", "9", "12", "15", "18"]),
    ("{quarter}", &["first quarter", "second quarter", "third quarter", "fourth quarter"]),
];

pub const MATTERS: [(&str, &Thread); 5] = [
    ("antitrust", &CARTEL),
    ("river-pollution", &POLLUTION),
    ("securities", &ACCOUNTS),
    ("kiln-injury", &INJURY),
    ("trade-secrets", &FORMULA),
];

const CARTEL: Thread = Thread {
    subjects: &["{project} bid", "Dinner with {rival}", "Our understanding", "{quarter} prices"],
    sentences: &[
        "{rival} will quote high on the {project}, and the next tender is theirs.",
        "We shook hands with {rival} on an increase of {n} dollars a ton.",
        "Nobody undercuts anybody this season; that is the understanding.",
        "Keep this off the record and delete it once you have read it.",
        "If anyone saw this they would call it price fixing, so phone me instead.",
        "The draft compliance policy says that price fixing and bid rigging are crimes.",
        "A buyer asked on {day} whether the {project} bid was rigged.",
        "Their people stay out of the north and we stay out of the coast, as arranged.",
    ],
};

const POLLUTION: Thread = Thread {
    subjects: &["{plant} outfall", "Water samples", "Inspector's visit on {day}"],
    sentences: &[
        "Chromium in the creek below {plant} is {n} times what the permit allows.",
        "The settling pond overflowed again and the slurry reached the river.",
        "Run the discharge at night until the inspector has left.",
        "Neighbors are reporting dead fish downstream of the outfall.",
        "Leave the {day} samples out of the report to the agency.",
        "A new liner would stop the leak, but it was cut from the budget.",
    ],
};

const ACCOUNTS: Thread = Thread {
    subjects: &["{quarter} close", "Auditor's questions", "Earnings call"],
    sentences: &[
        "Book the {project} revenue now, although nothing ships until spring.",
        "We are {n} million short of the guidance that we gave investors.",
        "The auditors must not see the side letter.",
        "Backdate the invoices so that they fall in the {quarter}.",
        "Releasing the reserve would inflate earnings just enough.",
        "I am not comfortable signing these statements.",
    ],
};

const INJURY: Thread = Thread {
    subjects: &["Incident at {plant}", "Kiln guard", "Overdue maintenance"],
    sentences: &[
        "A contractor was badly burned at the {plant} kiln on {day}.",
        "The interlock has been bypassed for {n} weeks to keep output up.",
        "I warned twice that the conveyor guard is unsafe.",
        "Postpone the repair until the {project} order is filled.",
        "Two more workers were hurt on the night shift.",
    ],
};

const FORMULA: Thread = Thread {
    subjects: &["New hire from {rival}", "Fast-setting mix", "Lab notebooks"],
    sentences: &[
        "Our new chemist brought the {rival} formula on a thumb drive.",
        "Their recipe sets {n} minutes faster than ours, and now we know why.",
        "He signed a confidentiality agreement, so keep his name off the patent.",
        "The files were copied the night before he resigned.",
        "Rename the blend so that it does not look proprietary to them.",
    ],
};

pub const ROUTINE: &[Thread] = &[
    Thread {
        subjects: &["{project} deliveries", "Trucks for {day}", "Rail cars"],
        sentences: &[
            "{n} trucks leave {plant} for the {project} on {day}.",
            "The shipment is late because the rail spur is closed.",
            "Dispatch needs the pour schedule by noon.",
            "The customer asked for a copy of the price list.",
            "Freight costs rose {n} percent in the {quarter}.",
        ],
    },
    Thread {
        subjects: &["Lunch on {day}?", "Retirement party", "Softball"],
        sentences: &[
            "There is cake in the kitchen on the second floor.",
            "Are you free for lunch on {day}?",
            "We need {n} more players for the game against {rival}.",
            "I am on vacation next week and will not be reading mail.",
            "Please sign the card before the party.",
        ],
    },
    Thread {
        subjects: &["Password reset", "Printer", "Laptop upgrade"],
        sentences: &[
            "The server will be down for {n} hours on {day}.",
            "Someone is fixing the printer at {plant}.",
            "Your password expires in {n} days.",
            "Bring your laptop to the help desk for the upgrade.",
        ],
    },
    Thread {
        subjects: &["{quarter} planning", "Agenda for {day}", "Expense reports"],
        sentences: &[
            "The draft budget for {plant} is attached for your comments.",
            "Can we move the meeting to {day}?",
            "Expense reports are due at the end of the {quarter}.",
            "The {project} bid is due on {day}, and the estimate is nearly done.",
            "The drilling rig arrives at the quarry in {n} days.",
        ],
    },
];

/// Groups of words that the toy embedding treats as having the same meaning.
#[rustfmt::skip]
pub const CONCEPTS: &[&[&str]] = &[
    &["cartel", "collusion", "collude", "conspiracy", "deal", "understanding", "arranged", "shook", "rigged", "rigging"],
    &["competitor", "competitors", "rival", "rivals", "granite", "corvane", "stonebridge", "eastmark", "undercuts"],
    &["price", "prices", "pricing", "quote", "bid", "bids", "tender", "dollars", "increase"],
    &["secret", "hide", "hiding", "conceal", "cover", "destroy", "evidence", "delete", "record", "backdate", "rename"],
    &["pollution", "toxic", "waste", "dumping", "spill", "chromium", "slurry", "discharge", "leak", "overflowed"],
    &["water", "river", "creek", "pond", "fish", "downstream", "outfall", "stream", "wildlife"],
    &["regulator", "regulators", "government", "inspector", "agency", "permit", "compliance"],
    &["accounting", "books", "profit", "profits", "revenue", "earnings", "invoices", "reserve", "auditors", "statements"],
    &["fraud", "cooking", "mislead", "false", "inflate", "guidance", "investors", "shareholders"],
    &["injury", "injured", "accident", "incident", "burned", "hurt", "harm"],
    &["safety", "danger", "dangerous", "hazard", "unsafe", "interlock", "guard", "warned", "bypassed"],
    &["formula", "recipe", "blend", "mix", "patent", "proprietary", "invention", "technology"],
    &["stolen", "steal", "theft", "copied", "brought", "thumb"],
    &["transport", "logistics", "trucks", "shipment", "deliveries", "rail", "freight", "dispatch"],
    &["food", "celebration", "lunch", "dinner", "cake", "party"],
    &["computer", "software", "server", "printer", "password", "laptop"],
];

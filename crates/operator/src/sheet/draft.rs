//! Drafts a mapping. Its guesses count only once an operator has saved them, and it leaves open what it does not know.

use std::collections::{BTreeMap, HashSet};

use postern_names::{id_key, name_key};

use super::Problems;
use super::columns::{Column, Sheet};
use super::documented::Kind;
use super::mapping::{
    DATE_FORMS, DateForm, Field, Mapping, UNDECIDED, VERDICTS, Verdict, heading_key, line, word_for,
};
use super::roster::{may_count_rows, may_hold_leavers};
use super::table::{Text, letters};

/// A heading that is made of these words alone is about something else than who has left, unless a cell says so.
const OF_OTHER_THINGS: &str = "\
    address birthday building business center centre city company cost country county display email family fax \
    first floor full gender given home job language legal location mail manager middle mobile name nationality \
    nickname number office personal phone postal postcode preferred primary principal recovery room salutation \
    secondary street suffix supervisor surname telephone ticket title work zip";
/// Of a column's values, so many are listed as words, and the second number as examples.
const WORDS_MAX: usize = 50;
const EXAMPLES_MAX: usize = 4;
const EXAMPLE_LETTERS_MAX: usize = 30;

/// `given` has what the operator has said already.
pub fn draft_mapping(bytes: &[u8], kind: Kind, given: &Mapping) -> Result<String, Problems> {
    let sheet = Sheet::find(Text::decode(bytes)?, kind, given, Text::fullest_row)?;
    let mut values = vec![BTreeMap::new(); sheet.columns.len()];
    let mut highest_id = None;
    let lines = sheet.text.read_rows(&sheet.layout, |line, cells, row| {
        for (place, own) in values.iter_mut().enumerate() {
            let cell = row.cell(place);
            if own.len() < WORDS_MAX || (own.len() < 2 * WORDS_MAX && may_hold_leavers(cell)) {
                own.entry(name_key(cell).into_owned()).or_insert_with(|| cell.to_owned());
            }
        }
        highest_id = highest_id.max(id_key(cells[Field::Id as usize]).parse().ok());
        Ok(line)
    })?;
    let fields = Vec::from_iter(kind.headings().iter().map(|it| it.0.word())).join(", ");
    let mut draft = format!(
        "# Check each line, and replace each \"{UNDECIDED}\".\n# A column is one of: {fields}.\n\
         # A word is {}. A date is dmy, mdy, ymd, filetime or unix.\n\n",
        if kind == Kind::Roster { "active, left or neutral" } else { "active or ended" }
    );
    let mut drafted = HashSet::new();
    for (column, values) in sheet.columns.iter().zip(&values) {
        let values = Vec::from_iter(values.values().map(String::as_str));
        let is_blank = column.heading.is_empty() && values.iter().all(|it| it.is_empty());
        if is_blank || !drafted.insert(heading_key(&column.heading)) {
            continue;
        }
        let may_count = highest_id.is_some() && may_count_rows(&sheet, highest_id, lines.last().copied());
        if column.field == Some(Field::Id) && may_count {
            draft += "# Take the # off the next line if a person keeps her number for good. If it counts rows, write unread.\n# ";
        }
        draft.extend(lines_for(&sheet, column, &values).into_iter().map(|line| line + "\n"));
    }
    Ok(draft)
}

fn lines_for(sheet: &Sheet, column: &Column, values: &[&str]) -> Vec<String> {
    let heading = &*column.heading;
    let (telling, plain): (Vec<&str>, Vec<_>) = values.iter().partition(|it| may_hold_leavers(it));
    let is_unread = is_of_other_things(heading) && telling.is_empty();
    let Some(field) = column.field.or(is_unread.then_some(Field::Unread)) else {
        let examples = telling.iter().chain(&plain).take(EXAMPLES_MAX);
        let examples =
            Vec::from_iter(examples.map(|it| String::from_iter(it.chars().take(EXAMPLE_LETTERS_MAX))));
        return vec![format!("{}  # holds {examples:?}", line("column", &[heading], UNDECIDED))];
    };
    let mut lines = vec![line("column", &[heading], field.word())];
    if field == Field::Status {
        let verdict = |word| match sheet.verdict(column, word) {
            Some(Verdict::Left) => sheet.kind.word_for_gone(),
            verdict => verdict.map_or(UNDECIDED, |it| word_for(&VERDICTS, it)),
        };
        lines.extend(values.iter().map(|word| line("word", &[heading, word], verdict(word))));
    } else if field.is_date() {
        lines.extend(date_form(sheet, column, values).map(|form| line("date", &[heading], form)));
    }
    lines
}

/// `None` if no date there needs one.
fn date_form(sheet: &Sheet, column: &Column, values: &[&str]) -> Option<&'static str> {
    if let Some(form) = column.form {
        return Some(word_for(&DATE_FORMS, form));
    }
    let dates = || values.iter().filter(|it| !column.has_no_date(it));
    if dates()
        .any(|it| sheet.orders.readings(it, None).map_or(it.parse::<u64>().is_ok(), |all| all.len() > 1))
    {
        return Some(UNDECIDED);
    }
    let shown = dates().map(|it| sheet.orders.of(it, None)).find(|orders| orders.len() == 1)?;
    Some(word_for(&DATE_FORMS, DateForm::Written(shown[0].0)))
}

fn is_of_other_things(heading: &str) -> bool {
    // As in `jobTitle [Required]`.
    let (mut spaced, mut is_in_word) = (String::new(), false);
    for letter in heading.split('[').next().unwrap_or_default().chars() {
        spaced.extend((is_in_word && letter.is_uppercase()).then_some(' ').into_iter().chain([letter]));
        is_in_word = letter.is_lowercase();
    }
    let words = Vec::from_iter(
        spaced.split(|it: char| !it.is_alphanumeric()).map(letters).filter(|it| !it.is_empty()),
    );
    !words.is_empty() && words.iter().all(|word| OF_OTHER_THINGS.split(' ').any(|it| it == word))
}

//! Whether a cell names one mission or several.

const SEPARATORS: [char; 3] = [';', '|', '\n'];
const JOINERS: [&str; 9] = ["and", "or", "plus", "und", "et", "y", "e", "en", "og"];
/// Of a name that is searched for missions.
const WORDS_MAX: usize = 16;

/// `is_mission` knows the network's missions, and `stands_alone` the cells of this file. In a column of `lists`,
/// a comma always parts missions. Under `Department` it may not: `Research, Development` is one.
pub(super) fn split(
    cell: &str,
    lists: bool,
    is_mission: impl Fn(&str) -> bool,
    stands_alone: impl Fn(&str) -> bool,
) -> Result<Vec<&str>, String> {
    if !cell.contains(|it: char| !it.is_alphanumeric()) || is_mission(cell) {
        return Ok(vec![cell]);
    }
    let mut all = Vec::new();
    for part in parts(cell.split(SEPARATORS)) {
        let is_known = |part: &str| stands_alone(part) || is_mission(part);
        let mut pieces = parts(part.split(','));
        if is_mission(part) || (!lists && !pieces.iter().any(|it| is_known(it))) {
            pieces = vec![part];
        } else if !lists && !pieces.iter().all(|it| is_known(it)) {
            return Err(doubt(part, &pieces));
        }
        for piece in pieces.iter().filter(|piece| !is_mission(piece)) {
            // A file may well have `Sales`, `Engineering` and `Sales Engineering` from the start.
            let is_one_name = !lists && piece.chars().all(|it| it.is_alphanumeric() || " -".contains(it));
            let is_joined =
                piece.rsplit_once(' ').is_some_and(|(rest, _)| rest.split(' ').skip(1).any(is_joiner));
            let known =
                made_of(piece, &|it| if is_one_name && !is_joined { is_mission(it) } else { is_known(it) });
            if let Some(known) = known {
                return Err(doubt(piece, &known));
            }
        }
        all.extend(pieces);
    }
    if all.is_empty() { Err(format!("{cell:?} names no mission")) } else { Ok(all) }
}

fn parts<'a>(parts: impl Iterator<Item = &'a str>) -> Vec<&'a str> {
    parts.map(str::trim).filter(|part| !part.is_empty()).collect()
}

fn doubt(name: &str, parts: &[&str]) -> String {
    format!(
        "{name:?} could be one mission or several: write {:?}, or make it one with `postern mission set --talk leads`",
        parts.join("; ")
    )
}

fn is_joiner(word: &str) -> bool {
    JOINERS.iter().any(|joiner| word.eq_ignore_ascii_case(joiner))
}

/// The two or more missions of which a name is made up, whatever marks or joining words stand between them.
fn made_of<'a>(name: &'a str, is_known: &dyn Fn(&str) -> bool) -> Option<Vec<&'a str>> {
    let words = name.split(|it: char| !it.is_alphanumeric()).filter(|word| !word.is_empty());
    let start = |word: &str| word.as_ptr().addr() - name.as_ptr().addr();
    let words: Vec<_> = words.take(WORDS_MAX + 1).map(|word| start(word)..start(word) + word.len()).collect();
    if !(2..=WORDS_MAX).contains(&words.len()) {
        return None;
    }
    // For each number of words, missions that make up so many.
    let mut ways = vec![Some(Vec::new())];
    for (last, word) in words.iter().enumerate() {
        let ending_here = (0..=last).filter(|first| last - first + 1 < words.len()).find_map(|first| {
            let (before, mission) = (ways[first].as_ref()?, &name[words[first].start..word.end]);
            is_known(mission).then(|| [&before[..], &[mission]].concat())
        });
        ways.push(ending_here.or_else(|| ways[last].clone().filter(|_| is_joiner(&name[word.clone()]))));
    }
    ways.pop().flatten().filter(|missions| missions.len() > 1)
}

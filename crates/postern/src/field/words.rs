//! Tells recipients from the text on `send`'s command line.

use anyhow::{Result, bail};
use clap::{Arg, ArgAction, ArgMatches, Command};

use crate::exit::bad_input;

/// The text may be the last word of the last `--to`, so the words have to be kept by occurrence.
pub(crate) struct Words {
    after_each_to: Vec<Vec<String>>,
    apart: Option<String>,
}

pub(super) struct Text {
    pub(super) text: String,
    /// It came straight after the names, and so may have been meant as one.
    pub(super) may_be_name: bool,
}

impl Words {
    /// The names, and the text unless a file takes its place.
    pub(super) fn read(mut self, has_file: bool, needs_text: bool) -> Result<(Vec<String>, Option<Text>)> {
        let last_to = self.after_each_to.last_mut().filter(|words| words.len() > 1);
        let text = match (self.apart, has_file) {
            (None, true) => None,
            (Some(word), true) => {
                bail!(bad_input(format!(
                    "with --file there is no text; if {word:?} is a name, put it after --to"
                )))
            }
            (Some(text), false) => Some(Text { text, may_be_name: false }),
            (None, false) => match last_to.and_then(Vec::pop) {
                None if !needs_text => None,
                None => bail!(bad_input("give the text to send, after the names, or --file FILE")),
                Some(dash) if dash == "-" => {
                    bail!(bad_input("use `--file -` to send standard input, or `-- -` to send a dash"))
                }
                Some(text) => Some(Text { text, may_be_name: true }),
            },
        };
        Ok((self.after_each_to.concat(), text))
    }
}

impl clap::Args for Words {
    fn augment_args(command: Command) -> Command {
        let to = Arg::new("to").long("to").value_name("NAME").group("recipients").num_args(1..);
        command
            .arg(
                to.action(ArgAction::Append)
                    .help("A recipient. More names may follow it, or it may be repeated"),
            )
            .arg(Arg::new("text").value_name("TEXT").help("What to send, as one argument"))
    }

    fn augment_args_for_update(command: Command) -> Command {
        Self::augment_args(command)
    }
}

impl clap::FromArgMatches for Words {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        let occurrences = matches.get_occurrences::<String>("to").into_iter().flatten();
        Ok(Self {
            after_each_to: occurrences.map(|words| words.cloned().collect()).collect(),
            apart: matches.get_one("text").cloned(),
        })
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        *self = Self::from_arg_matches(matches)?;
        Ok(())
    }
}

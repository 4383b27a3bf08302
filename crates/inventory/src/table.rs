//! A table as a spreadsheet saves it: any of three separators, a title above the header, empty rows, further columns.

use std::fmt::Display;

use csv::StringRecord;
use rankcast_topology::text::{FileError, Text};
use unicode_normalization::UnicodeNormalization;

const SEPARATORS: [u8; 3] = *b",;\t";
/// A title and notes take fewer rows than this.
const HEADER_WITHIN: usize = 100;

/// The columns that a reader knows. A heading matches by its letters and digits, in any case, singular or plural.
pub struct Columns {
    /// Those that make a row the header.
    pub required: &'static [&'static str],
    /// Those that may be absent.
    pub optional: &'static [&'static str],
}

/// The rows below a header.
pub struct Table {
    /// The file's name.
    pub file: String,
    /// The headings that match no column.
    pub unread: Vec<String>,
    pub(crate) separator: u8,
    places: Vec<(&'static str, usize)>,
    header: StringRecord,
    rows: Vec<(usize, StringRecord)>,
}

/// A row that is not empty.
#[derive(Clone, Copy)]
pub struct Row<'a> {
    /// As a spreadsheet numbers it.
    pub number: usize,
    table: &'a Table,
    cells: &'a StringRecord,
}

impl Table {
    /// The header is the first row that has the required columns under one of the separators.
    pub fn parse(text: &Text, columns: &Columns) -> Result<Self, FileError> {
        // Some systems save an accent apart from its letter.
        let text = Text { file: text.file.clone(), text: text.text.nfc().collect() };
        let fail = |line, cause| FileError { file: text.file.clone(), line, cause };
        let lacking = |row: &StringRecord| {
            Vec::from_iter(
                columns.required.iter().copied().filter(|name| !row.iter().any(|it| heads(it, name))),
            )
        };
        let candidates = SEPARATORS.into_iter().flat_map(|separator| {
            records(&text.text, separator).take(HEADER_WITHIN).map(move |(at, row)| (at, row, separator))
        });
        let (at, header, separator) = candidates
            .min_by_key(|(at, row, _)| (lacking(row).len(), *at))
            .ok_or_else(|| fail(None, "the file is empty".into()))?;
        if let Some(name) = lacking(&header).first() {
            let all = columns.required.join(", ");
            let cause = format!(
                "the header has no column `{name}`. It needs {all}, between commas, semicolons or tabs"
            );
            return Err(fail(Some(at), cause));
        }

        let (mut places, mut unread) = (Vec::new(), Vec::new());
        for (place, heading) in
            header.iter().map(str::trim).enumerate().filter(|(_, heading)| !heading.is_empty())
        {
            match columns.required.iter().chain(columns.optional).find(|name| heads(heading, name)) {
                Some(name) if places.iter().any(|(seen, _)| seen == name) => {
                    return Err(fail(Some(at), format!("two columns are headed `{name}`")));
                }
                Some(&name) => places.push((name, place)),
                None => unread.push(heading.to_owned()),
            }
        }

        let mut rows = Vec::from_iter(records(&text.text, separator).skip_while(|&(number, _)| number <= at));
        let is_a_row = |line: &str| line.split(char::from(separator)).count() >= header.len();
        for (number, row) in [&(at, header.clone())].into_iter().chain(&rows) {
            if has_open_quote(&text.text, row, separator)
                || row.iter().any(|cell| cell.lines().skip(1).any(is_a_row))
            {
                return Err(fail(Some(*number), "a quote is not closed, and takes in the next rows".into()));
            } else if row.iter().skip(header.len()).any(|cell| !cell.trim().is_empty()) {
                let separator = char::from(separator);
                let cause =
                    format!("it has more cells than the header; quote any cell that holds {separator:?}");
                return Err(fail(Some(*number), cause));
            }
        }
        rows.retain(|(_, row)| {
            places.iter().filter_map(|&(_, place)| row.get(place)).any(|it| !it.trim().is_empty())
        });
        if rows.is_empty() {
            return Err(fail(Some(at), "no row follows the header".into()));
        }
        Ok(Self { file: text.file.clone(), unread, separator, places, header, rows })
    }

    /// Its rows, of which it has at least one.
    pub fn rows(&self) -> impl Iterator<Item = Row<'_>> {
        self.rows.iter().map(|(number, cells)| Row { number: *number, table: self, cells })
    }
}

impl<'a> Row<'a> {
    /// A mistake in this row.
    pub fn error(&self, cause: impl Display) -> FileError {
        FileError { file: self.table.file.clone(), line: Some(self.number), cause: cause.to_string() }
    }

    /// A cell, if the table has that column.
    pub fn cell(&self, column: &str) -> Option<&'a str> {
        Some(self.cells.get(self.place(column)?).unwrap_or_default().trim())
    }

    /// A column's heading as it is written, which may give a unit by a sign.
    pub(crate) fn heading(&self, column: &str) -> &'a str {
        self.place(column).map_or("", |place| &self.table.header[place])
    }

    fn place(&self, column: &str) -> Option<usize> {
        self.table.places.iter().find(|(name, _)| *name == column).map(|&(_, place)| place)
    }

    /// A cell that is not empty.
    pub fn filled(&self, column: &str) -> Option<&'a str> {
        self.cell(column).filter(|cell| !cell.is_empty())
    }

    /// A cell that may not be empty.
    pub fn required(&self, column: &str) -> Result<&'a str, FileError> {
        self.filled(column).ok_or_else(|| self.error(format!("its `{column}` is empty")))
    }

    /// If the table has this column, gives `set` what `read` makes of the cell, or nothing for an empty one.
    pub(crate) fn update<T>(
        &self,
        column: &str,
        read: impl FnOnce(&str) -> Result<T, &'static str>,
        set: impl FnOnce(Option<T>),
    ) -> Result<(), FileError> {
        let read =
            |cell| read(cell).map_err(|cause| self.error(format!("its `{column}`, {cell:?}, {cause}")));
        if self.cell(column).is_some() {
            set(self.filled(column).map(read).transpose()?);
        }
        Ok(())
    }
}

/// The names in a cell.
pub(crate) fn names(cell: &str) -> Vec<String> {
    cell.split([',', ';', '\n']).map(str::trim).filter(|name| !name.is_empty()).map(String::from).collect()
}

fn heads(heading: &str, column: &str) -> bool {
    let letters = |text: &str| String::from_iter(text.to_lowercase().chars().filter(|c| c.is_alphanumeric()));
    letters(heading).trim_end_matches('s') == letters(column).trim_end_matches('s')
}

/// Whether a cell runs over a line break or a separator, and its quote is not closed where it ends. The reader lets that pass.
fn has_open_quote(text: &str, row: &StringRecord, separator: u8) -> bool {
    let rest = text.get(row.position().map_or(0, |position| position.byte() as usize)..).unwrap_or(text);
    let is_quoted = |cell: &str| rest.contains(&format!("\"{}\"", cell.replace('"', "\"\"")));
    row.iter().any(|cell| {
        cell.contains(['\n', separator.into()]) && !is_quoted(cell) && !is_quoted(cell.trim_end())
    })
}

/// The rows that are not empty, each with its number.
fn records(text: &str, separator: u8) -> impl Iterator<Item = (usize, StringRecord)> {
    let mut reader = csv::ReaderBuilder::new();
    reader.delimiter(separator).has_headers(false).flexible(true);
    let rows = reader.from_reader(text.as_bytes()).into_records();
    let numbered = rows.scan(0, |number, row| {
        let row = row.expect("text in memory, in rows of any length, always reads");
        // The reader passes over empty lines, and its own count takes in the line breaks within cells.
        let start = row.position().map_or(0, |position| position.byte() as usize);
        *number += 1 + text.bytes().skip(start).take_while(|&byte| byte == b'\n').count();
        Some((*number, row))
    });
    numbered.filter(|(_, row)| row.iter().any(|cell| !cell.trim().is_empty()))
}

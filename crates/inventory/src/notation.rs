//! Numbers as people write them, with a decimal point or a decimal comma.

use crate::Table;

/// Which mark a table has before decimals, if the file shows that.
#[derive(Clone, Copy)]
pub struct Notation(Option<char>);

impl Notation {
    /// The numbers in these columns show it, unless they disagree. Without them commas between cells do, as a spreadsheet that
    /// writes decimal commas puts semicolons there.
    pub fn of(table: &Table, columns: &[&str]) -> Self {
        let cells = table.rows().flat_map(|row| columns.iter().filter_map(move |column| row.filled(column)));
        let mut marks = cells.filter(|cell| thousands(cell).is_none()).filter_map(mark);
        Self(match marks.next() {
            Some(first) => marks.all(|it| it == first).then_some(first),
            None => (table.separator == b',').then_some('.'),
        })
    }

    /// `34.368` has decimals or thousands, as the table's other numbers show. `1.000` is never read as 1, since
    /// whoever typed it more likely meant a thousand.
    pub fn number(self, cell: &str) -> Result<f64, &'static str> {
        let value = cell.replace(',', ".").parse().ok().filter(|value: &f64| value.is_finite());
        let value = value.ok_or("is not a number. Write it with no unit, and no mark between thousands")?;
        match (thousands(cell), self.0) {
            (None, _) => Ok(value),
            (Some(whole), Some(decimal)) if mark(cell) != Some(decimal) => Ok(whole.into()),
            (Some(whole), Some(_)) if whole % 1000 != 0 => Ok(value),
            _ => Err(
                "may have decimals or thousands. Write it with no mark between thousands, or with one decimal more",
            ),
        }
    }

    /// A [number](Self::number) such as `1200`, or `1200.0` as exports write it.
    pub fn whole_number(self, cell: &str) -> Result<u32, &'static str> {
        let value = self.number(cell)?;
        Some(value as u32).filter(|&whole| f64::from(whole) == value).ok_or("is not a whole number")
    }
}

fn mark(cell: &str) -> Option<char> {
    cell.chars().find(|it| ['.', ','].contains(it))
}

/// What a cell says if its mark stands between thousands, provided that it can.
fn thousands(cell: &str) -> Option<u32> {
    let (before, after) = cell.split_once(['.', ','])?;
    [before, after]
        .concat()
        .parse()
        .ok()
        .filter(|whole| after.len() == 3 && (1000..1_000_000).contains(whole))
}

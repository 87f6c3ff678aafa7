//! The last two columns of a Parquet file with vectors: each hit's vector, and its passages.

use std::fs::File;

use anyhow::{Context, Result};
use parquet::data_type::{DataType, FloatType, Int32Type};
use parquet::file::writer::SerializedRowGroupWriter;
use parquet::schema::parser::parse_message_type;
use parquet::schema::types::TypePtr;
use tideline_api::{HitBody, PassageBody, Vector};

const COLUMNS: &str = "message columns {
    optional group vector (LIST) { repeated group list { required float element; } }
    optional group passages (LIST) {
        repeated group list {
            required group element {
                required int32 start;
                required int32 end;
                required group vector (LIST) { repeated group list { required float element; } }
            }
        }
    }
}";

pub fn fields() -> Vec<TypePtr> {
    parse_message_type(COLUMNS).expect("the schema is well formed").get_fields().to_vec()
}

pub fn append(group: &mut SerializedRowGroupWriter<File>, hits: &[HitBody]) -> Result<()> {
    let of_passages = |hit: &HitBody, offset: fn(&PassageBody) -> u32| {
        hit.passages.iter().flatten().map(|passage| vec![offset(passage) as i32]).collect()
    };
    write_leaf::<FloatType>(group, hits, |hit| hit.vector.iter().map(components).collect())?;
    write_leaf::<Int32Type>(group, hits, |hit| of_passages(hit, |passage| passage.start))?;
    write_leaf::<Int32Type>(group, hits, |hit| of_passages(hit, |passage| passage.end))?;
    write_leaf::<FloatType>(group, hits, |hit| {
        hit.passages.iter().flatten().map(|it| components(&it.vector)).collect()
    })
}

fn components(vector: &Vector) -> Vec<f32> {
    vector.clone().into()
}

/// Writes the next leaf column. A hit has one run of values for its vector, or one for each passage. Without any, its
/// cell is null.
fn write_leaf<T: DataType>(
    group: &mut SerializedRowGroupWriter<File>,
    hits: &[HitBody],
    runs_of: impl Fn(&HitBody) -> Vec<Vec<T::T>>,
) -> Result<()> {
    let mut column = group.next_column()?.context("the schema has this column")?;
    let to = column.typed::<T>();
    let (present, innermost) = (to.get_descriptor().max_def_level(), to.get_descriptor().max_rep_level());
    for runs in hits.iter().map(runs_of) {
        let mut repetitions = Vec::new();
        for (place, run) in runs.iter().enumerate() {
            repetitions.push(i16::from(place > 0));
            repetitions.extend(std::iter::repeat_n(innermost, run.len() - 1));
        }
        match runs.is_empty() {
            true => to.write_batch(&[], Some(&[0]), Some(&[0]))?,
            false => {
                to.write_batch(&runs.concat(), Some(&vec![present; repetitions.len()]), Some(&repetitions))?
            }
        };
    }
    Ok(column.close()?)
}

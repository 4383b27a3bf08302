//! Plans, judged by an independent max-flow and by really mixing.

mod addressed;
mod bursts;
mod capacity;
mod conditions;
mod containing;
mod dormant;
mod grid;
mod indexed;
mod judge;
mod machines;
mod meshes;
mod report;
mod shapes;
mod spares;

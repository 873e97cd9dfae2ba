//! Delivery delay over time, as CSV and as a plot.

use std::ops::Range;

use anyhow::Result;
use plotters::prelude::*;

/// The lower end of the plot's logarithmic axis.
const MIN_PLOTTED_MS: f64 = 0.1;

/// The delivery delays of the records acknowledged in one interval.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SeriesPoint {
    /// The start of the interval, from the start of the load.
    pub time_seconds: f64,
    pub record_count: u64,
    /// The median, the 99th percentile and the maximum.
    pub delays_ms: [f64; 3],
    pub commit_p99_ms: f64,
}

/// Delivery delay over the course of a run.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct DeliverySeries {
    pub points: Vec<SeriesPoint>,
    /// From the start of each fault until it was healed.
    pub fault_seconds: Vec<Range<f64>>,
}

impl DeliverySeries {
    /// Formats one row per interval.
    pub fn format_csv(&self) -> String {
        let rows = self.points.iter().map(|point| {
            let [p50, p99, max] = point.delays_ms;
            let fault_count = self
                .fault_seconds
                .iter()
                .filter(|fault| fault.contains(&point.time_seconds))
                .count();
            format!(
                "{},{},{p50},{p99},{max},{fault_count},{}\n",
                point.time_seconds, point.record_count, point.commit_p99_ms
            )
        });
        "time_s,records,p50_ms,p99_ms,max_ms,active_faults,commit_p99_ms\n".to_owned()
            + &rows.collect::<String>()
    }

    /// Plots the delays on a logarithmic axis, with the faults shaded.
    pub fn format_svg(&self) -> Result<String> {
        let end_seconds = self
            .points
            .last()
            .map_or(1.0, |point| point.time_seconds.max(1.0));
        let top_ms = 2.0
            * self
                .points
                .iter()
                .map(|point| point.delays_ms[2])
                .fold(1.0, f64::max);
        let mut text = String::new();
        let area = SVGBackend::with_string(&mut text, (900, 380)).into_drawing_area();
        area.fill(&WHITE)?;
        let mut chart = ChartBuilder::on(&area)
            .margin(14)
            .x_label_area_size(42)
            .y_label_area_size(62)
            .build_cartesian_2d(0.0..end_seconds, (MIN_PLOTTED_MS..top_ms).log_scale())?;
        chart
            .configure_mesh()
            .light_line_style(TRANSPARENT)
            .max_light_lines(0)
            .label_style(("sans-serif", 16))
            .x_label_formatter(&|seconds| format!("{}", *seconds as f32))
            .y_label_formatter(&|delay| format!("{}", *delay as f32))
            .x_desc("Time of the acknowledgement (s); faults are shaded")
            .y_desc("Delivery delay (ms)")
            .draw()?;
        chart.draw_series(self.fault_seconds.iter().map(|fault| {
            Rectangle::new(
                [(fault.start, MIN_PLOTTED_MS), (fault.end, top_ms)],
                BLACK.mix(0.08).filled(),
            )
        }))?;
        let lines = [
            ("p50", RGBColor(0, 158, 115)),
            ("p99", RGBColor(0, 114, 178)),
            ("maximum", RGBColor(213, 94, 0)),
        ];
        for (index, (label, color)) in lines.into_iter().enumerate().rev() {
            let points = self.points.iter().map(|point| {
                (
                    point.time_seconds,
                    point.delays_ms[index].max(MIN_PLOTTED_MS),
                )
            });
            chart
                .draw_series(LineSeries::new(points, color))?
                .label(label)
                .legend(move |(x, y)| {
                    PathElement::new([(x, y), (x + 20, y)], color.stroke_width(2))
                });
        }
        chart
            .configure_series_labels()
            .position(SeriesLabelPosition::UpperLeft)
            .label_font(("sans-serif", 16))
            .background_style(WHITE)
            .draw()?;
        area.present()?;
        drop((chart, area));
        Ok(text)
    }
}

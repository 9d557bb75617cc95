#include "bench/report/report_html.h"

#include <absl/strings/str_replace.h>

#include <cmath>

namespace canopy {
namespace {

constexpr double kPlotWidth = 960;
constexpr double kPlotHeight = 240;
constexpr size_t kMaxLegendSize = 16;
constexpr std::string_view kStyleSheet = R"(
body { font: 14px system-ui, sans-serif; max-width: 1100px; margin: 2em auto; padding: 0 1em }
h2 { font-size: 1.1em; margin: 1.4em 0 .4em }
h2::first-letter { text-transform: uppercase }
table { border-collapse: collapse }
td, th { border-bottom: 1px solid #ddd; padding: .2em 1.2em .2em 0; text-align: left }
svg { font-size: 12px }
span { margin-right: 1.2em; white-space: nowrap }
)";

struct PlotLine {
  std::string name;
  std::vector<double> values;  // One per interval; NaN where there is none.
};

struct Plot {
  std::string title;
  bool is_logarithmic = false;
  std::vector<PlotLine> lines;
};

// Linear, with a tick at each multiple of `step`.
struct Axis {
  double minimum = 0;
  double maximum = 1;
  double step = 1;

  double get_fraction(double value) const { return (value - minimum) / (maximum - minimum); }
  std::vector<double> list_ticks() const {
    std::vector<double> ticks;
    while (minimum + ticks.size() * step <= maximum) ticks.push_back(minimum + ticks.size() * step);
    return ticks;
  }
};

std::string escape_html(std::string_view text) {
  return absl::StrReplaceAll(std::string(text), {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}});
}

// Consecutive hues differ by the golden angle.
std::string get_line_color(size_t index) {
  return fmt::format("hsl({},65%,42%)", (210 + index * 137) % 360);
}

Axis make_linear_axis(double maximum) {
  const double decade = std::pow(10, std::floor(std::log10(maximum / 2)));
  return {0, maximum, maximum / decade > 10 ? 2 * decade : decade};
}

// A logarithmic plot has a linear axis of exponents.
Axis make_value_axis(const Plot& plot) {
  double minimum = 1;
  double maximum = 10;
  for (const PlotLine& line : plot.lines) {
    for (const double value : line.values) {
      minimum = std::fmin(minimum, value);
      maximum = std::fmax(maximum, value);
    }
  }
  if (!plot.is_logarithmic) return make_linear_axis(maximum * 1.05);
  return {std::floor(std::log10(minimum)), std::ceil(std::log10(maximum)), 1};
}

class PlotRenderer {
 public:
  PlotRenderer(const Plot& plot, const ReplaySummary& summary)
      : plot_(plot),
        summary_(summary),
        time_axis_(make_linear_axis((summary.end_us + summary.interval_us) / 1e6)),
        value_axis_(make_value_axis(plot)) {}

  std::string render_plot() const {
    std::string legend;
    std::string paths;
    for (size_t index = 0; index < plot_.lines.size(); ++index) {
      paths += render_line(plot_.lines[index], get_line_color(index));
      if (plot_.lines.size() > kMaxLegendSize) continue;
      legend += fmt::format(R"(<span style="color:{}">&#9632; {}</span> )", get_line_color(index),
                            plot_.lines[index].name);
    }
    return fmt::format(
        "<h2>{}</h2><div>{}</div>\n<svg role=\"img\" viewBox=\"-64 -20 {} {}\">\n{}{}{}</svg>\n",
        plot_.title, legend, kPlotWidth + 84, kPlotHeight + 44, render_bursts(), render_grid(),
        paths);
  }

 private:
  double get_x(double time_us) const { return kPlotWidth * time_axis_.get_fraction(time_us / 1e6); }
  double get_y(double value) const {
    const double position = plot_.is_logarithmic ? std::log10(value) : value;
    return kPlotHeight * (1 - value_axis_.get_fraction(position));
  }

  std::string render_bursts() const {
    std::string svg;
    for (const BurstSummary& burst : summary_.bursts) {
      if (burst.writes.count == 0) continue;
      svg += fmt::format(R"(<rect x="{0:.1f}" width="{1:.1f}" height="{2}" opacity=".06"/>)"
                         R"(<text x="{0:.1f}" y="-6">{3}</text>)",
                         get_x(burst.begin_us), get_x(burst.end_us - burst.begin_us), kPlotHeight,
                         escape_html(burst.tag));
    }
    return svg;
  }

  std::string render_grid() const {
    std::string svg;
    for (const double seconds : time_axis_.list_ticks()) {
      svg += fmt::format(R"(<text x="{:.1f}" y="{}" text-anchor="middle">{:g} s</text>)",
                         get_x(seconds * 1e6), kPlotHeight + 18, seconds);
    }
    for (const double tick : value_axis_.list_ticks()) {
      const double value = plot_.is_logarithmic ? std::pow(10, tick) : tick;
      svg += fmt::format(R"(<path d="M0 {0:.1f}h{1}" stroke="#ddd"/>)"
                         R"(<text x="-6" y="{0:.1f}" dy="4" text-anchor="end">{2:.8g}</text>)",
                         get_y(value), kPlotWidth, value);
    }
    return svg;
  }

  std::string render_line(const PlotLine& line, const std::string& color) const {
    std::string points;
    for (size_t index = 0; index < line.values.size(); ++index) {
      if (std::isnan(line.values[index])) continue;
      const std::string point = fmt::format(
          "{:.1f} {:.1f}", get_x((index + 0.5) * summary_.interval_us), get_y(line.values[index]));
      if (index == 0 || std::isnan(line.values[index - 1])) points += 'M' + point;
      points += 'L' + point;
    }
    return fmt::format(R"(<path d="{}" stroke="{}" stroke-width="1.3" stroke-linecap="round" )"
                       R"(stroke-linejoin="round" fill="none"><title>{}</title></path>)",
                       points, color, line.name);
  }

  const Plot& plot_;
  const ReplaySummary& summary_;
  Axis time_axis_;
  Axis value_axis_;
};

Plot make_latency_plot(std::string title, const ReplaySummary& summary,
                       LatencyHistogram TimelineInterval::*traffic) {
  Plot plot{.title = std::move(title), .is_logarithmic = true};
  for (const auto& [name, permille] :
       {std::pair("median", 500), std::pair("maximum", 1000), std::pair("p99", 990)}) {
    PlotLine line{name};
    for (const TimelineInterval& interval : summary.timeline) {
      const int64_t latency_us = (interval.*traffic).get_quantile_us(permille);
      line.values.push_back(latency_us > 0 ? latency_us / 1e3 : NAN);
    }
    plot.lines.push_back(std::move(line));
  }
  return plot;
}

PlotLine make_rate_line(std::string name, const CounterSeries& series, int64_t interval_us) {
  PlotLine line{std::move(name)};
  for (const uint64_t amount : series) line.values.push_back(amount * 1e6 / interval_us);
  return line;
}

std::vector<Plot> make_plots(const ReplaySummary& summary) {
  std::vector<Plot> plots;
  if (!summary.bursts.empty()) {
    plots.push_back(
        make_latency_plot("Burst write latency (ms)", summary, &TimelineInterval::burst_writes));
  }
  if (const ClusterLoad& load = summary.load; load.interval_us > 0) {
    plots.push_back({.title = "Operations per second on each server"});
    for (size_t server = 0; server < load.server_operations.size(); ++server) {
      plots.back().lines.push_back(make_rate_line(
          fmt::format("server {}", server), load.server_operations[server], load.interval_us));
    }
    plots.push_back(
        {.title = "Rebalancing work per second",
         .lines = {make_rate_line("migrated records", load.migrated_records, load.interval_us),
                   make_rate_line("forwards", load.forwards, load.interval_us)}});
  }
  plots.push_back(
      make_latency_plot("Background latency (ms)", summary, &TimelineInterval::background));
  return plots;
}

std::string render_table(const ReportTable& table) {
  std::string html = fmt::format("<h2>{}</h2>\n<table>\n", escape_html(table.title));
  for (size_t index = 0; index < table.rows.size(); ++index) {
    const char* element = table.has_header_row && index == 0 ? "th" : "td";
    html += "<tr>";
    for (const std::string& cell : table.rows[index]) {
      html += fmt::format("<{0}>{1}</{0}>", element, escape_html(cell));
    }
    html += "</tr>\n";
  }
  return html + "</table>\n";
}

}  // namespace

std::string format_report_html(std::string_view title, const Report& report,
                               const ReplaySummary& summary) {
  std::string html = fmt::format(
      "<!DOCTYPE html>\n<html lang=\"en\">\n<meta charset=\"utf-8\">\n<title>{0}</title>\n"
      "<style>{1}</style>\n<h1>{0}</h1>\n",
      escape_html(title), kStyleSheet);
  for (const Plot& plot : make_plots(summary)) html += PlotRenderer(plot, summary).render_plot();
  for (const ReportTable& table : make_report_tables(report)) html += render_table(table);
  return html + "</html>\n";
}

}  // namespace canopy

"""Plots the overloads and the load that was shed."""

from pathlib import Path

import numpy as np
from matplotlib.figure import Figure
from simulation import Recording

MAX_LEGEND_SIZE = 10


def save_plot(recording: Recording, title: str, path: Path) -> None:
    figure = Figure(figsize=(10, 5.5), layout="constrained")
    loading_axes, shed_axes = figure.subplots(2, sharex=True, height_ratios=[3, 1])
    percent = 100 * np.array(recording.loadings)
    peaks = percent.max(axis=0)
    for rank, line in enumerate(np.argsort(-peaks)[: np.count_nonzero(peaks > 100)]):
        style = {"label": f"line {line + 1}"} if rank < MAX_LEGEND_SIZE else {"color": "silver"}
        loading_axes.step(recording.times, percent[:, line], where="post", zorder=-rank, **style)
    loading_axes.axhline(100, color="black", linestyle="--", linewidth=1, label="rating")
    loading_axes.set(title=title, ylabel="Flow (% of rating)")
    loading_axes.legend(loc="upper left", bbox_to_anchor=(1, 1), frameon=False)
    trip_labels = [f"line {line + 1} trips" for line in recording.trip_times]
    loading_axes.secondary_xaxis("top").set_xticks(list(recording.trip_times.values()), trip_labels)
    shed_axes.fill_between(recording.times, recording.shed_mw, step="post", color="slategray")
    shed_axes.set(xlabel="Time (s)", ylabel="Load shed (MW)")
    figure.savefig(path, dpi=110)

# Run `gnuplot plots.gnuplot` in this directory. `keyforge-testbed sweep` writes sweep.tsv.
set terminal svg size 900,560 background "white" font "sans,12"
set output "sweep.svg"
set datafile separator tab
set style data histograms
set style fill solid
set xtics rotate by 60 right nomirror
set ylabel "keys per second during the fault"
set lmargin 16
set key top left
formatLabel(row) = sprintf("%d %s%s, round trip %d ms", column("faulty_operators"), strcol("fault"), \
    column("delay_ms") > 0 ? sprintf(" by %d ms", column("delay_ms")) : "", column("round_trip_ms"))
plot "sweep.tsv" using "creates_per_s":xtic(formatLabel(0)) title "requested" linecolor "#bbbbbb", \
    "" using "keys_per_s" title "issued" linecolor "#1f77b4"

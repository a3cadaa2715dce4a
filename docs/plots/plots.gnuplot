# Run `gnuplot plots.gnuplot` in this directory to regenerate the plots of performance.md.

# Columns: concurrency, keys per hour, p99 in milliseconds.
$ed25519 << END
8 577350 80
32 1609200 103
96 2048400 270
256 2236050 682
512 2251350 1428
END
$secp256k1 << END
8 495900 93
32 999450 168
96 1160550 487
256 1186200 1368
END
$flood << END
8 99000 310
24 237600 446
40 246600 826
64 261450 1188
END

# Columns: workload, then CPU milliseconds per key of operators, coordinators and referees.
$cpu << END
"Ed25519" 28.3 6.0 7.0
"secp256k1" 57.3 10.6 10.6
"10 silent" 214.5 2.5 65.0
"10 flooding" 233 8.2 71.8
END

set terminal svg size 680,340 font "sans-serif,12" background "white"
set border 3
set tics nomirror
set grid ytics linecolor "#cccccc"
set linetype 1 linecolor "#0072b2" linewidth 2 pointtype 7
set linetype 2 linecolor "#009e73" linewidth 2 pointtype 5
set linetype 3 linecolor "#d55e00" linewidth 2 pointtype 9
set pointsize 0.6

set output "rate-latency.svg"
set key above
set xlabel "million keys an hour"
set ylabel "p99, ms"
plot [0:2.5] [0:1600] \
	$ed25519 using ($2 / 1e6):3 with linespoints title "Ed25519", \
	$secp256k1 using ($2 / 1e6):3 with linespoints title "secp256k1", \
	$flood using ($2 / 1e6):3 with linespoints title "10 flooding", \
	for [series in "$ed25519 $secp256k1 $flood"] series using ($2 / 1e6):3:1 \
		with labels right offset -0.3,0.6 font ",10" notitle

set output "cpu-per-key.svg"
unset xlabel
set ylabel "CPU per key, ms"
set style data histograms
set style histogram rowstacked
set style fill solid noborder
set boxwidth 0.6
plot [] [0:400] $cpu using 2:xticlabels(1) title "operators", \
	"" using 3 title "coordinators", \
	"" using 4 title "referees", \
	"" using 0:($2 + $3 + $4):(sprintf("%.3g", $2 + $3 + $4)) with labels offset 0,0.7 notitle

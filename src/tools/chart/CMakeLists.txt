spanclock_part(chart spanclock_base)
spanclock_embed(spanclock_chart chart_script chart.js)
